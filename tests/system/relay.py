"""Stands between the commands and a cluster, so that a test can act at a chosen request."""

import contextlib
import functools
import json
import re
import shutil
import socket
import ssl
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from api import Api
from cluster import Cluster


class Hangup(Exception):
    """Raised by a hook: the connection closes with no answer."""


@contextlib.contextmanager
def relayed(cluster, folder, hook, direct=False):
    """Gives a Cluster whose every request goes to hook(path, forward), on a thread of its own.

    forward() passes the request to the leader and gives the answer, which the hook returns.
    Unless `direct`, the commands are told that every worker is at a port which refuses them.
    """
    settings = json.loads((cluster.folder / "cluster.json").read_text())
    apis = [Api(cluster, coordinator["name"]) for coordinator in settings["coordinators"]]

    def ask_leader(method, path, body, headers):
        for api in apis:
            with contextlib.suppress(OSError), contextlib.closing(api.connect()) as connection:
                response = api.send(method, path, body, headers, connection).getresponse()
                answer = response.read()
                if response.status != 503 or b'"postponed"' in answer:
                    if b"directory" in answer and not direct:
                        answer = re.sub(rb"127\.0\.0\.1:\d{5}", b"%s:%05d" % refusing, answer)
                    return response.status, answer
        raise Hangup

    class Handler(BaseHTTPRequestHandler):
        def relay(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            key = {name: text for name, text in self.headers.items() if name == "Idempotency-Key"}
            forward = functools.partial(ask_leader, self.command, self.path, body, key)
            with contextlib.suppress(Hangup, OSError):
                status, answer = hook(self.path, forward)
                self.send_response_only(status)
                self.send_header("Content-Length", len(answer))
                self.send_header("Connection", "close")
                self.end_headers()
                self.wfile.write(answer)

        do_GET = do_POST = do_PUT = relay

    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(cluster.folder / "coordinator.pem", cluster.folder / "coordinator.key")
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler, bind_and_activate=False) as server, \
            socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        refusing = b"127.0.0.1", closed.getsockname()[1]
        server.request_queue_size = 64
        server.server_bind()
        server.server_activate()
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        folder.mkdir()
        for name in "ca.pem", "token":
            shutil.copy(cluster.folder / name, folder)
        only = {**settings["coordinators"][0], "api": f"127.0.0.1:{server.server_port}"}
        (folder / "cluster.json").write_text(json.dumps({**settings, "coordinators": [only]}))
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        try:
            yield Cluster(folder)
        finally:
            server.shutdown()
