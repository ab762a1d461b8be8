# Sourced by a step: unless Prometheus is on PATH, unpacks it into $directory and adds it.
if ! command -v promtool >/dev/null; then
    flock /tmp/kiln-apt.lock apt-get update -qq
    # Unpacked instead of installed, because installing the package starts a server.
    (cd "$directory" && apt-get download -qq prometheus && dpkg --extract prometheus_*.deb .)
    PATH="$directory/usr/bin:$PATH"
fi
