# Power cuts under a split domain

**The question:** does a split domain lose anything saved when its machines drop their unsynced writes, are cut off one way or both, get slow disks and come back empty?
One machine cannot answer it, since killing a process keeps the page cache. Eight small ones can: six for the domain's nodes, one for its peers and the relay, and one for the clients.
