# Large cookies got 431, and an underscore in a receiver's host a wrong message (N8)

Single sign-on proxies forward 10 kB of cookies, and Jetty's default limit for all headers is 8 KiB. It is now 64 KiB.
Test: `HttpApiTest.acceptsTheCookiesOfASingleSignOnProxy`.

`java.net.URI` gives no host for `http://monitoring_receiver/`, so the error said that the URL must start with `http://HOST`. The JDK's HTTP client refuses such a URL too.
Resolving the name ourselves would break `Host` and the TLS name check, so the error now names the underscore and the remedy.
Test: `NodeConfigTest.refusesABadFileBeforeTouchingTheDataDirectory`.
