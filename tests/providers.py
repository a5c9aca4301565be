"""A real LDAP server and a real OIDC provider, on loopback."""

import json
import os
import socket
import subprocess
import sys
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path

from cluster import fetch, free_port, wait_until

BASE = "dc=example,dc=com"


class Server:
    process = None

    def __init__(self, folder):
        self.folder, self.port = folder, free_port()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill()

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def run(self, *command):
        def listens():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", self.port)) == 0

        self.process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        wait_until(listens, f"{command[0]} to listen")


class Directory(Server):
    def serve(self, groups, credentials=None):
        """Each user's password is their name and `-secret`. Only `searcher` may search. An empty password binds."""
        self.kill()
        data, config = self.folder / os.urandom(4).hex(), self.folder / "slapd.conf"
        data.mkdir()
        tls = [f"TLSCertificateFile {credentials}/node.pem", f"TLSCertificateKeyFile {credentials}/node.key"]
        lines = [f"include /etc/ldap/schema/{name}.schema" for name in ("core", "cosine", "inetorgperson")]
        lines += ["modulepath /usr/lib/ldap", "moduleload back_mdb", "allow bind_anon_dn", *tls * bool(credentials)]
        lines += ["database mdb", f"suffix {BASE}", f"directory {data}"]
        lines += [f'access to * by dn.exact="uid=searcher,{BASE}" read by * auth']
        config.write_text("\n".join(lines) + "\n")
        entries = [f"dn: {BASE}\nobjectClass: domain\ndc: example"]
        for name in {"searcher"}.union(*groups.values()):
            person = f"objectClass: inetOrgPerson\ncn: x\nsn: x\nuid: {name}\nuserPassword: {name}-secret"
            entries.append(f"dn: uid={name},{BASE}\n{person}")
        for group, names in groups.items():
            members = "".join(f"\nmember: uid={name},{BASE}" for name in names)
            entries.append(f"dn: cn={group},{BASE}\nobjectClass: groupOfNames\ncn: {group}{members}")
        subprocess.run(["/usr/sbin/slapadd", "-f", config], input="\n\n".join(entries) + "\n", text=True, check=True)
        scheme = "ldaps" if credentials else "ldap"
        self.run("/usr/sbin/slapd", "-d", "0", "-f", config, "-h", f"{scheme}://127.0.0.1:{self.port}")

    def settings(self, url="ldap://127.0.0.1"):
        (self.folder / "password").write_text("searcher-secret\n")
        searcher = f"ldap-bind-dn=uid=searcher,{BASE} ldap-bind-password-file={self.folder}/password"
        return f"ldap-url={url}:{self.port} ldap-users={BASE} ldap-groups={BASE} {searcher}"


class NoRedirect(urllib.request.HTTPRedirectHandler):
    def redirect_request(self, *_):
        return None


class Issuer(Server):
    @property
    def url(self):
        return f"http://127.0.0.1:{self.port}"

    def serve(self, lasts_s=3600):
        """With a new key each time."""
        self.kill()
        program = Path(sys.executable).with_name("oidc-provider-mock")
        self.run(program, f"--port={self.port}", f"--token-max-age={lasts_s}")

    def token(self, name, groups, audience="berth", host=None):
        def request(path, body, kind="x-www-form-urlencoded", **options):
            headers = {"Content-Type": f"application/{kind}", **({"Host": host} if host else {})}
            return urllib.request.Request(self.url + path, body.encode(), headers, **options)

        encode, client = urllib.parse.urlencode, {"client_id": audience, "redirect_uri": self.url}
        fetch(request(f"/users/{urllib.parse.quote(name)}", json.dumps({"groups": groups}), "json", method="PUT"))
        asked = encode({**client, "response_type": "code", "scope": "openid"})
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), NoRedirect)
            opener.open(request(f"/oauth2/authorize?{asked}", encode({"sub": name})))
        except urllib.error.HTTPError as redirect:
            [code] = urllib.parse.parse_qs(urllib.parse.urlparse(redirect.headers["Location"]).query)["code"]
        grant = {**client, "client_secret": "s", "grant_type": "authorization_code", "code": code}
        return json.loads(fetch(request("/oauth2/token", encode(grant))))["id_token"]
