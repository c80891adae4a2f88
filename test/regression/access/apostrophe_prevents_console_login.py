"""A member of an admitted domain group cannot log in to the console if the logon name has an apostrophe (docs/console.md, Accounts).

The page reports a wrong password, although the same name and password open the share. With --control the name has no apostrophe.
"""

import urllib.error
import urllib.parse
import urllib.request

from harness.checks import IS_CONTROL, require_condition
from harness.domain import DOMAIN_PASSWORD, run_domain_scenario

USER_NAME = "oneill" if IS_CONTROL else "o'neill"


def log_in(cluster, name):
    """Returns the HTTP status of the page that follows the login."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPCookieProcessor())
    form = urllib.parse.urlencode({"name": name, "password": DOMAIN_PASSWORD}).encode()
    try:
        return opener.open(urllib.parse.urljoin(cluster.get_office_status(0)["console_url"], "/login"), form, timeout=30).status
    except urllib.error.HTTPError as error:
        return error.code


def check_login(cluster, domain):
    domain.run_tool("user", "create", USER_NAME, DOMAIN_PASSWORD)
    domain.run_tool("group", "add", "Service Desk")
    domain.run_tool("group", "addmembers", "Service Desk", USER_NAME)
    output = domain.run_smbclient(USER_NAME, "ls")
    require_condition("NT_STATUS_" not in output, f"{USER_NAME} cannot open the share: {output}")
    cluster.run_in_office(0, "account", "add", "Service Desk", "--domain", "--role", "help-desk")
    status = log_in(cluster, USER_NAME)
    print(f"login of {USER_NAME}: HTTP status {status}, expected 200")
    return status != 200


run_domain_scenario(check_login)
