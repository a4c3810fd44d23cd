"""Checks what each domain held at the end against the host's history."""

from base64 import b64decode

from checker.findings import Findings, Promise
from checker.history import History
from checker.recording import Record, RecordingError


def stored_entries(record: Record, domain: str) -> list[bytes]:
    entries: list[bytes] = []
    pages = [page for page in record.pages if page["domain"] == domain]
    for page in sorted(pages, key=lambda each: each.get("after_version", 0)):
        if page.get("after_version", 0) != len(entries):
            raise RecordingError(f"{domain}'s pages of {record.conversation} do not join up")
        entries += map(b64decode, page.get("entries", []))
    return entries


def check_copies(record: Record, history: History, findings: Findings) -> None:
    for head in record.heads:
        domain, version = head["domain"], head.get("version", 0)
        where = f"{domain}'s copy of {record.conversation} at version {version}"
        findings.expect(
            Promise.ONE_ORDER,
            stored_entries(record, domain) == history.entries[:version]
            and (version == 0 or b64decode(head["hash"]) == history.hash_at(version)),
            where,
            "its entries or hash are not the host's",
        )
        findings.expect(
            Promise.SAME_CONTENT,
            version == 0 or b64decode(head["content_hash"]) == history.content_hashes.get(version),
            where,
            "the history gives another document",
        )
        findings.expect(
            Promise.ACCESS,
            version <= history.readable_by(domain),
            where,
            "it goes past the removal of the domain's last participant",
        )
    held = {head["domain"]: head.get("version", 0) for head in record.heads}
    for domain in sorted(history.members() | {history.host}):
        findings.expect(
            Promise.CATCHES_UP,
            held.get(domain, 0) >= history.version,
            f"{domain}'s copy of {record.conversation}",
            f"it ends at version {held.get(domain, 0)} of {history.version}",
        )
