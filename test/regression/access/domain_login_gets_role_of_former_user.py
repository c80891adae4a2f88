"""A console administrator's domain account is deleted, and its name is given to a new account in no group. That account logs in as an administrator.

With --control the new account has another name.
"""

import re

from harness.checks import IS_CONTROL
from harness.domain import DOMAIN_PASSWORD, run_domain_scenario
from harness.guards import Console


def check_login(cluster, domain):
    domain.run_tool("user", "create", "jsmith", DOMAIN_PASSWORD)
    cluster.run_in_office(0, "account", "add", "jsmith", "--domain", "--role", "administrator")
    Console(cluster, 0).log_in("jsmith", DOMAIN_PASSWORD)
    domain.run_tool("user", "delete", "jsmith")
    name, password = "jsmith2" if IS_CONTROL else "jsmith", DOMAIN_PASSWORD + "-new"
    domain.run_tool("user", "create", name, password)
    console = Console(cluster, 0)
    status, _, page = console.request_page("/login", {"name": name, "password": password})
    print("login:", status, re.findall(r'<body class="([^"]*)"', page))
    return console.request_page("/accounts")[:2] == (200, "/accounts")


run_domain_scenario(check_login)
