"""The client protocol, by hand."""

import socket

from rig import Account

UPGRADE = (b"GET /v1/socket HTTP/1.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
           b"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n")


def field(number: int, value: bytes) -> bytes:
    head, size = bytearray([number << 3 | 2]), len(value)
    while size > 127:
        head.append(size & 127 | 128)
        size >>= 7
    return bytes(head) + bytes([size]) + value


def frame(data: bytes) -> bytes:
    size = bytes([128 | len(data)]) if len(data) < 126 else b"\xff" + len(data).to_bytes(8, "big")
    return b"\x82" + size + bytes(4) + data


def signed_in(account: Account) -> socket.socket:
    link = socket.create_connection(("127.0.0.1", account.port), timeout=30)
    link.sendall(UPGRADE)
    link.recv(4096)
    link.sendall(frame(field(1, field(1, b"\x08\x01" + field(2, account.token.encode())))))
    link.recv(4096)
    return link
