"""A PostgreSQL client that sends whatever it is given."""

import base64
import functools
import hashlib
import hmac
import socket
import struct

PATIENCE_S = 60
TIMEOUT = "-c statement_timeout=5s"
salted = functools.cache(functools.partial(hashlib.pbkdf2_hmac, "sha256"))


def message(kind, body=b""):
    return kind + struct.pack("!i", len(body) + 4) + body


def strings(*texts):
    return b"".join(text.encode() + b"\0" for text in texts)


def startup(user):
    return message(b"", struct.pack("!hh", 3, 0) + strings("user", user, "options", TIMEOUT, ""))


def sasl_start(first):
    return message(b"p", strings("SCRAM-SHA-256") + struct.pack("!i", len(first)) + first)


def send_and_hang_up(connection, data):
    """Returns what came back. Raises TimeoutError if the server does not close its end."""
    replies = b""
    with connection:
        try:
            connection.sendall(data)
            connection.shutdown(socket.SHUT_WR)
            while piece := connection.recv(1 << 16):
                replies += piece
        except OSError as error:
            if isinstance(error, TimeoutError):
                raise
        # A reset, so that a million connections do not use up the ports.
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    return replies


def dial(address):
    connection = socket.create_connection(address, PATIENCE_S)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


class RawClient:
    def __init__(self, address, user, password):
        self.socket = dial(address)
        self.replies = self.socket.makefile("rb")
        first = b"n=,r=nonce"
        self.socket.sendall(startup(user) + sasl_start(b"n,," + first))
        self.receive()
        challenge = self.receive()[1][4:]
        nonce, salt, rounds = (part[2:] for part in challenge.split(b","))
        key = hmac.digest(salted(password.encode(), base64.b64decode(salt), int(rounds)), b"Client Key", "sha256")
        final = b"c=biws,r=" + nonce
        signature = hmac.digest(hashlib.sha256(key).digest(), b",".join([first, challenge, final]), "sha256")
        proof = base64.b64encode(bytes(a ^ b for a, b in zip(key, signature)))
        self.socket.sendall(message(b"p", final + b",p=" + proof))
        while (kind := self.receive()[0]) != b"Z":
            assert kind != b"E", "the login failed"

    def receive(self):
        header = self.replies.read(5)
        if len(header) < 5:
            raise ConnectionResetError
        return header[:1], self.replies.read(struct.unpack("!i", header[1:])[0] - 4)

    def exchange(self, data):
        """Sends whole messages, and undoes what they did. Returns the errors, and whether the session lives."""
        ending = [message(b"f", b"\0"), message(b"S")]
        ending += [message(b"Q", strings(sql)) for sql in ("ROLLBACK", "DISCARD ALL")]
        errors = []
        try:
            self.socket.sendall(b"".join([data, *ending, message(b"Q", strings("SHOW end_of_input"))]))
            while True:
                kind, body = self.receive()
                if kind == b"E" and b"end_of_input" in body:
                    self.receive()
                    return errors, True
                if kind == b"E":
                    fields = {field[:1]: field[1:].decode() for field in body.split(b"\0")}
                    errors.append((fields[b"C"], fields[b"M"]))
        except ConnectionError:
            self.close()
            return errors, False

    def close(self):
        self.replies.close()
        self.socket.close()
