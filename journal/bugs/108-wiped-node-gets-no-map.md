# Bug 108: a wiped node never gets the site map

Found by the independent tester of operations (a model). A node with an empty disk and a cluster file of removed peers waited for good, and `status` showed a dead site through it.

Its peers remembered the map version of its previous disk, and it could not correct them without their addresses. They now forget the version at each new connection.

It costs one map per connection. `TestWipedFounderWithItsFirstClusterFileRejoins` shows it.
