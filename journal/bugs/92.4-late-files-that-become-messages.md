# 92.4, 92.6: A file that became a message of its own was posted after Cancel, or never

**Found by** the tester of the web app, a model.

| How it showed | Cause | Fix |
|---|---|---|
| A cancelled file was posted. | Cancel stayed while the post waited for the host, by when the server held it. | It goes as the post is sent. If no answer comes, the notice says that the outcome is unknown, and Try again repeats that post. |
| A file under two refused messages got "There is no message" at every try. | The post named the lost parent. | It goes under the nearest ancestor that the page still has, and further up if the server lacks that. |

**Test.** Two in the browser's `late-files.test.ts`, which fail without the fix. My first version of the second did not: its two replies were siblings. **Cost.** None.
