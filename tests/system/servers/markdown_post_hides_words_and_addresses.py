"""Markdown posts are saved, and their export lacks words or addresses that were sent: those after a
code fence's language, a link's of another scheme, and a footnote's.

--control sends each of them in a neighbouring form.
"""

from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("ann")
    path, here = f"/conversations/{alpha.create('ann', 'alerts')}", f"127.0.0.1:{rig.base + 99}"
    lost = []
    for wanted, markdown, control in [
        ("disk full", "```ERROR: disk full\nexit 1\n```", "```\nERROR: disk full\nexit 1\n```"),
        (here, f"[console](ssh://{here})", f"[console](http://{here})"),
        ("Estimated", "Five hours[^1]\n\n[^1]: Estimated", "Five hours[^1]\n\n[^1]: Estimated so"),
    ]:
        body = {"markdown": control if CONTROL else markdown}
        code, answer = alpha.ask("ann", "POST", f"{path}/messages", body)
        need(code in (201, 400), f"{code} {answer}")
        export = alpha.save("ann", "GET", f"{path}/export?format=html").decode()
        if code == 201 and wanted not in export:
            lost.append(wanted)
    return f"no reader is shown {lost}" if lost else None


main(story)
