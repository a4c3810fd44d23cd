"""An erasure whose span has over 64 MiB is taken, and then never happens.

Ann pastes a password. A program then writes 100 MiB of history, and Ann erases her message.
That must end as erased, or be refused with 413 and change nothing. Here it closes the playback for
good, and so does every later erasure. In the control the program writes 50 MiB."""

from erasing import SECRET, all_say_erased, erase, on_disks, states
from links import text
from rig import CONTROL, Rig, main


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("ann")
    pad = alpha.create("ann", "pad")
    path = f"/conversations/{pad}"
    pasted = alpha.post("ann", pad, f"it is {SECRET}")["message"]
    for _ in range((50 if CONTROL else 100) * 1024 // 235):
        charts = {f"chart{i}": text(8000) for i in range(30)}
        alpha.save("ann", "PATCH", path, {"attributes": charts})

    answer = erase(alpha, "ann", pad, pasted)
    if answer[0] == 413:
        unchanged = alpha.read("ann", pad) == ["first", f"it is {SECRET}"]
        return None if unchanged else "it was refused, and has changed the conversation"
    if all_say_erased(alpha, seconds=100):
        return on_disks(alpha, restart=False) or None
    return (f"the call got {answer}. 100 s later the state is {states(alpha)}, the scrub has "
            f"{alpha.serving().admin('GET', '/scrub')[1]}, and version 1 gets "
            f"{alpha.ask('ann', 'GET', path + '?version=1')}")


main(story)
