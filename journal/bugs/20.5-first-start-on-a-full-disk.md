# Bug 20.5: the first start on a full disk exited

Found by reading. A node outwaits a full disk, but this release's first start rewrites the folder's `owner` file. If that failed it exited with 1, and left a `.new` file at each try.

**Fix.** The node tries again every second, and the temporary file is deleted. A folder that takes no new file at all still ends the start, since that is usually its permissions.

**Test.** `FullDiskStartTest`, in which a folder in the file's place stands for the full disk. It was not tried on a real one.

**Cost.** Until the file is written, the node does not listen.
