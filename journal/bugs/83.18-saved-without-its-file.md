# 83.18: The page said "Saved" after a file was refused, or vanished with the sign-in

**Found by** the tester of the web app's tabs.

**Cause.** The status knew nothing of uploads, and counted the server's refusals only for the open conversation. An upload kept the token that it began with, and was listed only under that sign-in.

**Fix.** Uploads are part of the status that tabs share: "Uploading…", or "Not all saved" after a failure. Signing out asks first. An upload belongs to an account, is listed on every screen of its tab, and is tried again under the present sign-in.
Every refusal that the server keeps counts. If their list cannot be read, it is asked for again, and what was held reads as held until then.

**Tests.** The last two of `late-files.test.ts`, and the last of `held-elsewhere.test.ts`.

**Cost.** Text that was refused on another device, or from a program of the account, keeps the status at "Not all saved" until it is discarded. The browser tests share accounts, so each now begins by discarding it.
