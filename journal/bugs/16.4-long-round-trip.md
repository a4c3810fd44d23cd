# 16.4: Over a round trip above 4 s, the web app never connected

**Found by** the apps tester, with a lossless link of 2.2 s each way.

**Cause.** After a round of failed dials, the client first asks a node a plain question. It went on to the next after 4 s and dropped a later answer, so it never dialled again, and a dial's patience never grew.

**Fix.** A late answer counts: the client dials that node, unless it has a socket by then. The Java client asks no such question.

**Test.** `client.test.ts`: "dials a node that answers a plain request, however late". **Cost.** None. The app's request still gives up after 15 s.
