# W77: `HEAD /readyz` was 200 without a majority

Found by an independent model testing the API. Javalin answers HEAD of a GET route with 200 without running the handler, so health
checkers that send HEAD saw a cut-off node as ready, and every unknown link existed.

`HeadFilter` presents every HEAD request as GET, and Jetty omits the body. HEAD now costs as much as GET.

Test: `PresentStateTest.answersHeadWithTheStatusOfGet`.
