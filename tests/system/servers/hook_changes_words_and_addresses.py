"""A hook answers ok, and its message lacks a word or an address that it was sent.

--control sends each of them in a neighbouring form.
"""

from rig import CONTROL, Rig, call, main, need


def cases(url: str) -> list[tuple[str, str, object, object]]:
    """A name, what must arrive as text or as a link's address, the payload, and its control."""
    glob, query = "/var/log/*/app/*", f"{url}/d?_a=(query:'*')"
    ftp = url.replace("http", "ftp") + "/logs/*/2026/*"

    def attached(**parts: object) -> object:
        return {"attachments": [parts]}

    def cell(**parts: object) -> object:
        return {"blocks": [{"type": "table",
                            "rows": [[{"type": "raw_text", "text": "Errors"}, parts]]}]}

    def beside(**parts: object) -> object:
        return {"blocks": [{"type": "section", "text": {"type": "mrkdwn", "text": "Ticket"},
                            "accessory": parts}]}

    bob = {"text": {"type": "plain_text", "text": "Bob"}, "value": "1"}
    return [
        ("plain field", glob,
         attached(mrkdwn_in=["text"], fields=[{"title": "Path", "value": glob}]),
         attached(mrkdwn_in=["text"], fields=[{"title": glob, "value": "Path"}])),
        ("fallback", glob, attached(fallback=glob), attached(title=glob)),
        ("address in bold", query, {"text": f"*See {query} now*"}, {"text": f"See {query} now"}),
        ("address in italics", f"{url}/v?v=abc_",
         {"text": f"_See {url}/v?v=abc_ now_"}, {"text": f"See {url}/v?v=abc_ now"}),
        ("other scheme", ftp, {"text": ftp}, {"text": f"<{ftp}>"}),
        ("label of two lines", f"{url}/c/1",
         {"text": f"<{url}/c/1|Fix the pool\nIt leaked>"}, {"text": f"<{url}/c/1|Fix the pool>"}),
        ("number cell", "42", cell(type="raw_number", value=42), cell(type="raw_text", text="42")),
        ("chosen option", "Bob", beside(type="external_select", initial_option=bob),
         beside(type="static_select", options=[bob])),
        ("chosen date", "2027-01-09", beside(type="datepicker", initial_date="2027-01-09"),
         beside(type="datepicker", placeholder={"type": "plain_text", "text": "2027-01-09"})),
        ("field's name", "Host", attached(fields=[{"name": "Host", "value": "db1"}]),
         attached(fields=[{"title": "Host", "value": "db1"}])),
        ("repeated key", "Disk full", b'{"text": "Disk full", "text": "db1"}',
         b'{"text": "Disk full db1"}'),
    ]


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("ann")
    alerts = alpha.create("ann", "alerts")
    limits = {"label": "Alerts", "access": "hook", "conversation": alerts}
    hook = alpha.save("ann", "POST", "/tokens", limits)["hook"]
    wrong = []
    for name, wanted, payload, control in cases(f"http://127.0.0.1:{rig.base + 99}"):
        code, answer = call(alpha.serving().port, "POST", hook, "", control if CONTROL else payload)
        if code == 400 and not CONTROL:
            continue
        need(code == 200, f"{name}: {code} {answer}")
        message = alpha.save("ann", "GET", f"/conversations/{alerts}")["messages"][-1]
        links = [span["attributes"]["link"] for span in message.get("spans", [])
                 if "link" in span.get("attributes", {})]
        if wanted not in (links if wanted.startswith("http") else message["text"]):
            wrong.append(f"{name}: {wanted!r} is not in {message['text']!r} {links}")
    return "\n".join(wrong) or None


main(story)
