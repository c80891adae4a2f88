"""A TCP proxy that delays what its client sends to a local port."""

import contextlib
import socket
import threading
import time


class DelayingProxy:
    """Serves one connection. delay_seconds applies to each block that arrives from the client after it is set."""

    def __init__(self, server_port):
        self.delay_seconds, self.listener = 0.0, socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.serve_connection, args=(server_port,), daemon=True).start()

    def serve_connection(self, server_port):
        with self.listener, self.listener.accept()[0] as client, socket.create_connection(("127.0.0.1", server_port)) as server:
            threading.Thread(target=forward_blocks, args=(server, client, lambda: 0), daemon=True).start()
            forward_blocks(client, server, lambda: self.delay_seconds)
            server.shutdown(socket.SHUT_RDWR)


def forward_blocks(source, destination, get_delay_seconds):
    with contextlib.suppress(OSError):  # Either side may reset the connection.
        while block := source.recv(1 << 20):
            time.sleep(get_delay_seconds())
            destination.sendall(block)
