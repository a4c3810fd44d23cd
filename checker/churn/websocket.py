"""Just enough of RFC 6455 to talk to a node on this machine."""

import asyncio
import os
from base64 import b64encode
from urllib.parse import urlsplit

_FINAL, _BINARY, _CLOSE = 0x80, 0x2, 0x8


class WebSocket:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader = reader
        self._writer = writer

    @staticmethod
    async def connect(node_url: str) -> "WebSocket":
        url = urlsplit(node_url)
        reader, writer = await asyncio.open_connection(url.hostname, url.port)
        writer.write(
            f"GET /v1/socket HTTP/1.1\r\nHost: {url.netloc}\r\nConnection: Upgrade\r\n"
            "Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
            f"Sec-WebSocket-Key: {b64encode(os.urandom(16)).decode()}\r\n\r\n".encode()
        )
        if not (await reader.readuntil(b"\r\n\r\n")).startswith(b"HTTP/1.1 101"):
            writer.close()
            raise ConnectionError(f"{node_url} refused the WebSocket")
        return WebSocket(reader, writer)

    def send(self, data: bytes) -> None:
        """Takes up to 64 KiB. The mask is zero, which leaves the data as it is."""
        if self._writer.is_closing():
            return  # `receive` reports it.
        length = bytes([0x80 | len(data)]) if len(data) < 126 else b"\xfe" + len(data).to_bytes(2)
        self._writer.write(bytes([_FINAL | _BINARY]) + length + bytes(4) + data)

    async def receive(self) -> bytes:
        data = b""
        while True:
            kind, length = await self._reader.readexactly(2)
            if length >= 126:
                length = int.from_bytes(await self._reader.readexactly(2 if length == 126 else 8))
            if kind & 0xF == _CLOSE:
                raise ConnectionError("the node closed the WebSocket")
            data += await self._reader.readexactly(length)
            if kind & _FINAL:
                return data

    def close(self) -> None:
        self._writer.close()
