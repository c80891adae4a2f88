"""Two offices add layers to a GeoPackage in turn with GDAL, without a pause. Each command must succeed, and there must be no visible copy."""

import os
import re

from harness.cluster import run_scenario
from harness.processes import run_process


def check_layers(cluster):
    (source_path := cluster.work_directory / "points.csv").write_text("WKT,note\n" + '"POINT (1 1)",note\n' * 200)
    violations, layers = [], [f"layer{index}" for index in range(6)]
    for journal_mode in ("DELETE", "WAL"):
        name = f"site_{journal_mode}.gpkg"
        for index, layer in enumerate(layers):
            path, flags = cluster.get_path(index % 2, name), ["-update"] * (index > 0)
            run_process(["ogr2ogr", "--config", "OGR_SQLITE_JOURNAL", journal_mode, "-f", "GPKG", *flags, "-nln", layer, path, source_path])
            if index == 0:
                cluster.wait_committed()
        cluster.wait_committed()
        for office in (0, 1):
            output = run_process(["ogrinfo", "-ro", "-al", "-so", cluster.get_path(office, name)]).stdout
            if (counts := re.findall(r"Layer name: (\S+).*?Feature Count: (\d+)", output, re.DOTALL)) != [(layer, "200") for layer in layers]:
                violations.append(f"{name} has the layers {counts} in office{office}")
    return violations + [f"visible copy {name!r}" for name in os.listdir(cluster.get_path(0)) if "(conflict" in name]


run_scenario(check_layers)
