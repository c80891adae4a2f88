"""Steps that the scripts for shares, blocks and the console share."""

import html
import http.cookiejar
import re
import time
import urllib.error
import urllib.parse
import urllib.request

from harness.checks import require_condition, wait_until
from harness.files import read_file
from harness.processes import format_result, try_call_as
from harness.smb2client import Connection, Session

# The documents promise that a share, a block or an account reaches the connected offices within 5 s.
SETTINGS_DELAY_SECONDS = 6


def run_and_print(cluster, office, *arguments, uid=0):
    """Runs a command on the serving filer of office, prints its outcome, and returns the CompletedProcess."""
    result = cluster.run_in_office(office, *arguments, uid=uid, check=False)
    print(f"office{office}, uid {uid}: leasefs {' '.join(map(str, arguments))}: {format_result(result)}")
    return result


def read_as(cluster, office, uid, relative_path):
    """Returns the contents of a file, or the errno name of the failure."""
    return try_call_as(uid, read_file, cluster.get_path(office, relative_path))


def add_share(cluster, *arguments):
    cluster.run_in_office(0, "share", "add", *arguments)
    time.sleep(SETTINGS_DELAY_SECONDS)


def connect_share(cluster, office, user, share, connection=None):
    """Returns an SMB session of user on share, on a new connection unless one is given."""
    status = cluster.get_status()
    if connection is None:
        cluster.connections.append(connection := Connection(status["offices"][office]["smb_port"]))
    return Session(connection, user, status["smb_password"], share)


class Console:
    """A browser at the console of one office."""

    def __init__(self, cluster, office):
        self.url = cluster.get_office_status(office)["console_url"].rstrip("/")
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPCookieProcessor(http.cookiejar.CookieJar()))

    def request_page(self, path, form=None):
        """Returns the HTTP status, the final path and the body."""
        try:
            response = self.opener.open(self.url + path, None if form is None else urllib.parse.urlencode(form).encode())
        except urllib.error.HTTPError as error:
            response = error
        return response.status, urllib.parse.urlparse(response.url).path, response.read().decode(errors="replace")

    def log_in(self, name, password):
        require_condition(wait_until(lambda: self.request_page("/login", {"name": name, "password": password})[:2] == (200, "/"), 15, 1), f"the login of {name!r} fails")
        return self

    def submit_form(self, path, form):
        """Returns the HTTP status, and the notices and errors of the next page."""
        status, _, body = self.request_page(path, form)
        return status, [html.unescape(text) for text in re.findall(r'<p class="(?:error|notice)"[^>]*>([^<]*)', body)]
