"""`accounts add --password-stdin` confirms another password than the one in the file.

A UTF-8 byte-order mark becomes part of the password, and each byte that is not UTF-8 becomes
U+FFFD. Refusing such input is right too. The control saves the password as plain UTF-8.
"""

from rig import CONTROL, Rig, call, main

PASSWORD = "grüße-aus-köln"


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    alpha.start()
    node, wrong = alpha.nodes[0], []
    for encoding in ["utf-8"] if CONTROL else ["utf-8-sig", "cp1252", "utf-16"]:
        code, said = node.cli("accounts", "add", encoding, "--password-stdin", check=False,
                              given=(PASSWORD + "\r\n").encode(encoding))
        answer, _ = call(node.port, "POST", "/v1/sign-in",
                         body={"name": encoding, "password": PASSWORD})
        print(f"{encoding}: exit {code}, {said!r}; sign-in: {answer}")
        if code == 0 and answer != 200:
            wrong.append(encoding)
    return f"the confirmed password does not sign in, from files in {wrong}" if wrong else None


if __name__ == "__main__":
    main(story)
