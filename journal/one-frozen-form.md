# One frozen form, and four tidyings not made

`Save` froze messages in its own way. It now uses `FrozenConversation`. A read pays one small object a message where it paid
two references, and a save one where it paid two objects. This was not timed.

These were judged by reading, and none would be simpler:

- **Write a due book's row once.** The row names the stored document's version, and a cut relies on that to delete the document. So
  it must be written with the document. Putting off the flush instead would keep the book dirty while another thread works, to save one
  row every 15 to 20 s.
- **Share the making of checkpoint rows.** Both makers already use `Checkpoints.isDue` and `key`. What is left is one `put` each.
- **Merge `Worker` and `Aside`.** One never refuses work and runs in the simulation. The other turns callers away when it is full. On one
  thread, a read of an old version would also hold up saves.
- **Change a leaf's styles in place.** Unused styles must be dropped, which takes the pass over 128 items anyway, and adding them one
  by one is quadratic. Closing the four fields that `LeafForm` reads would add accessors to `Leaf`.
