"""Saves whole file sets, and checks that their copies are whole."""

import os

from harness.files import print_tree, read_file, write_file

FILE_SETS = {
    "shapefile": ["roads.shp", "roads.shx", "roads.dbf"],
    "geodatabase": ["parcels.gdb/a1.gdbtable", "parcels.gdb/a1.gdbtablx", "parcels.gdb/a2.gdbtable"],
}


def join_paths(directory, names):
    return [f"{directory}/{name}" for name in names]


def load_members(paths):
    for path in paths:
        read_file(path)


def save_members(paths, content):
    for path in paths:
        os.makedirs(os.path.dirname(path), exist_ok=True)
        write_file(path, content)


def group_by_set(tree):
    """Returns the contents of the members of each file set in tree, by the name of the set."""
    contents = {}
    for path, content in tree.items():
        if content is not None:
            contents.setdefault(os.path.splitext(path.split("/")[0])[0], []).append(content)
    return contents


def list_split_sets(cluster):
    """Returns a violation for each mixed set, and for each of FILE_SETS of which no copy has all of Alice's last save."""
    violations = []
    for directory, names in FILE_SETS.items():
        print_tree(directory, tree := cluster.read_tree(1, directory))
        sets = group_by_set(tree)
        violations += [f"{name} is mixed: {contents}" for name, contents in sets.items() if len(set(contents)) > 1]
        if [b"last save of alice"] * len(names) not in sets.values():
            violations.append(f"no copy of the {directory} has all of Alice's last save")
    return violations
