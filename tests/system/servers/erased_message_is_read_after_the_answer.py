"""Bob erases passwords that he has pasted into another domain's conversations, over a relay that
loses a tenth of its frames. Once a call has answered, its message should have left every screen.
But now and then his next read at his own server still gives it, at a version before the
erasure's. In the control he deletes them.
"""

import time

import links
import rig


def story(r: rig.Rig) -> str | None:
    alpha, beta = r.domain("alpha.test", 1), r.domain("beta.test", 1)
    links.federate(r)
    beta.add("bob")
    links.impair(r, [40], loss=0.1)
    wrong: list[str] = []
    end = time.monotonic() + 100

    def paste_and_erase(number: int) -> None:
        conversation, tries = alpha.create("ann", f"notes{number}", "bob@beta.test"), 0
        path = f"/conversations/{conversation}"
        while not wrong and time.monotonic() < end:
            pasted = beta.post("bob", conversation, secret := f"password {(tries := tries + 1)}")
            if rig.CONTROL:
                message = f"{path}/messages/{pasted['message']}"
                done = beta.save("bob", "DELETE", f"{message}?version={pasted['version']}")
            else:
                done = beta.save("bob", "POST", f"{path}/erasure/messages",
                                 {"confirm": conversation, "messages": [pasted["message"]]})
            read = beta.save("bob", "GET", path)
            if repr(secret) in str(rig.texts_in((200, read))):
                wrong.append(f"in try {tries}, it was erased at version {done['version']}, "
                             f"and the next read has it, at version {read['version']}")

    rig.each(paste_and_erase, range(6))
    return wrong[0] if wrong else None


rig.main(story)
