# 38.6: The notice said that the server held typing which the page kept back

**Found by** the tester of the changes of participants' turns. The fix of [32.1](32.1-changes-of-participants-out-of-order.md) caused it.

**How it showed.** With the host away, someone changed a role, removed that person and typed. The notice said "your server holds it and delivers it later". The browser was closed, and nothing arrived.

**Cause.** The notice knew nothing of changes that wait for their turn.

**Fix.** While one waits, the notice says that it and the typing after it stay on this device, and for what.

**Tests.** In the browser, "the notice says that a change which waits its turn is not held". `7bc1dc8d:finds/clients/notice_says_the_server_holds_waiting_typing.mjs`.

**Cost.** With the host away, a change that need not wait may show these words until the server holds it.
