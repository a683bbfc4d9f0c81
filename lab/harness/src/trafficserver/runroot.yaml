prefix: .
sysconfdir: .
runtimedir: .
logdir: .
cachedir: .
bindir: /usr/bin
libexecdir: /usr/lib/trafficserver/modules
