"""Speaks the HTTP API to one coordinator, with no retries."""

import http.client
import json
import ssl

from cluster import wait_until


class Api:
    def __init__(self, cluster, name, token=None):
        settings = json.loads((cluster.folder / "cluster.json").read_text())
        self.name = name
        self.address = next(c["api"] for c in settings["coordinators"] if c["name"] == name)
        self.context = ssl.create_default_context(cafile=cluster.folder / "ca.pem")
        self.token = (cluster.folder / "token").read_text().strip() if token is None else token

    @classmethod
    def leader(cls, cluster, token=None):
        return cls(cluster, wait_until(lambda: cluster.nodes(leader=True))[0]["name"], token)

    def connect(self):
        return http.client.HTTPSConnection(self.address, context=self.context, timeout=60)

    def send(self, method, path, body=None, headers=None, connection=None):
        """Sends a request, and gives the connection for `receive`."""
        connection = connection or self.connect()
        if isinstance(body, dict):
            body = json.dumps(body)
        headers = {"Authorization": f"Bearer {self.token}", **(headers or {})}
        connection.request(method, path, body, headers)
        return connection

    @staticmethod
    def receive(connection):
        """Gives the status and the body, parsed if it is JSON."""
        response = connection.getresponse()
        body = response.read()
        connection.close()
        is_json = response.getheader("Content-Type") == "application/json"
        return response.status, json.loads(body) if is_json else body

    def get(self, path, **options):
        return self.receive(self.send("GET", path, **options))

    def post(self, path, body=None, **options):
        return self.receive(self.send("POST", path, body, **options))
