"""Connects a socket outside the fabric's network namespace to the cluster inside it."""

import asyncio
import contextlib
import socket

from lab.frr.deployment import HTTP_PORT


async def forward_connections(listener: socket.socket) -> None:
    server = await asyncio.start_server(_forward_connection, sock=listener)
    await server.serve_forever()


async def _forward_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError):
        node_reader, node_writer = await asyncio.open_connection("127.0.0.1", HTTP_PORT)
        with contextlib.closing(node_writer):
            await asyncio.gather(
                _copy_stream(reader, node_writer), _copy_stream(node_reader, writer)
            )


async def _copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    while data := await reader.read(65536):
        writer.write(data)
        await writer.drain()
    writer.write_eof()
