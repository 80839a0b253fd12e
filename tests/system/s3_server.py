"""A real S3 server, SeaweedFS, which `make test` installs beside the binary.

It has a network namespace to itself, with only a loopback. Clients reach its Unix socket through a
forwarder, which can also make it slow or absent.
"""

import contextlib
import json
import os
import signal
import socket
import socketserver
import subprocess
import threading
import time
from xml.etree import ElementTree

import pytest

from cluster import BINARY, wait_until

WEED = BINARY.parent / "s3-server" / "bin" / "weed"
KEYS = {"writer": ("AKIAWRITERSKEY", "the/writers+secret"),
        "reader": ("AKIAREADERSKEY", "the/readers+secret")}
RIGHTS = {"writer": ["Admin"], "reader": ["Read", "List"]}
# Its parts find each other by sockets with fixed names in /tmp, so its folder takes that place.
ISOLATED = 'exec 3< "$0" && ip link set lo up && mount --bind . /tmp && exec /proc/self/fd/3 "$@"'


class Forwarding(socketserver.BaseRequestHandler):
    def handle(self):
        with socket.socket(socket.AF_UNIX) as inner, contextlib.suppress(OSError):
            inner.connect(self.server.path)
            back = threading.Thread(target=self.pump, args=(inner, self.request))
            back.start()
            self.pump(self.request, inner)
            back.join()

    def pump(self, source, sink):
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 16)) and not self.server.is_absent:
                if data.startswith((b"PUT /", b"POST /", b"DELETE /")):
                    self.server.changes.append(data.partition(b"\r\n\r\n")[0].decode())
                while self.server.holds_up(data):
                    time.sleep(0.05)
                sink.sendall(self.server.changed(data))
        for each in source, sink:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)


class S3Server(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 128

    def __init__(self, path):
        super().__init__(("127.0.0.1", 0), Forwarding)
        self.path, self.url = path, f"http://127.0.0.1:{self.server_address[1]}"
        self.changes = []  # the heads of the requests that write or remove
        self.mend()

    def mend(self):
        self.is_absent, self.holds_up, self.changed = False, lambda data: False, lambda data: data

    def environment(self, who="writer"):
        others = {name: value for name, value in os.environ.items()
                  if not name.startswith("AWS_") and not name.lower().endswith("_proxy")}
        return {**others, "AWS_ENDPOINT_URL": self.url, "AWS_REGION": "eu-north-1",
                "AWS_ACCESS_KEY_ID": KEYS[who][0], "AWS_SECRET_ACCESS_KEY": KEYS[who][1]}

    def send(self, method, path, body=None):
        """Gives the answer's body, or None if the request fails."""
        done = subprocess.run(
            ["curl", "-sf", "-X", method, "--aws-sigv4", "aws:amz:us-east-1:s3", "--user",
             ":".join(KEYS["writer"]), "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD",
             *([] if body is None else ["-H", "Content-Type: text/plain", "--data-binary", "@-"]),
             f"{self.url}/{path}"], input=body, capture_output=True, env=self.environment())
        return done.stdout if done.returncode == 0 else None

    def names_in(self, path):
        bucket, _, prefix = f"{path}/".partition("/")
        listing = self.send("GET", f"{bucket}/?list-type=2&prefix={prefix.replace('/', '%2F')}")
        return [key.text.removeprefix(prefix)
                for key in ElementTree.fromstring(listing).iterfind(".//{*}Key")]


@contextlib.contextmanager
def running_s3_server(folder):
    """It has one bucket, named `bucket`."""
    if not WEED.exists():
        pytest.skip(f"there is no S3 server at {WEED}; `make test` installs it, given micromamba")
    identities = [{"name": who, "actions": RIGHTS[who],
                   "credentials": [{"accessKey": key, "secretKey": secret}]}
                  for who, (key, secret) in KEYS.items()]
    (folder / "s3.json").write_text(json.dumps({"identities": identities}))
    with contextlib.ExitStack() as stack:
        weed = stack.enter_context(subprocess.Popen(
            ["unshare", "-rnm", "sh", "-c", ISOLATED, WEED, "server", "-dir=/tmp", "-ip=127.0.0.1",
             "-master.telemetry=false", "-master.peers=none", "-volume.max=50",
             "-volume.minFreeSpace=0", "-s3", "-s3.config=/tmp/s3.json", "-s3.port.iceberg=0",
             "-s3.localSocket=/tmp/s3.sock"],
            cwd=folder, stdout=stack.enter_context(open(folder / "log", "w")),
            stderr=subprocess.STDOUT, env={"PATH": os.environ["PATH"]}))
        stack.callback(weed.send_signal, signal.SIGKILL)
        handle = os.open(folder, os.O_PATH)  # since a socket's path must be short
        stack.callback(os.close, handle)
        server = stack.enter_context(S3Server(f"/proc/self/fd/{handle}/s3.sock"))
        threading.Thread(target=server.serve_forever).start()
        stack.callback(server.shutdown)

        def makes_the_bucket():
            assert weed.poll() is None, (folder / "log").read_text()
            return server.send("PUT", "bucket") is not None

        wait_until(makes_the_bucket)
        yield server
